# A joined key skipped the checks on the form of keys

**Found by** a model testing joined keys.

**How it showed.** With `--key country --key id`, a CSV whose ids had become `1001.0` was published, and every lookup of `US:1001` found nothing. Lost leading zeros passed too.
`--key-separator '\t'` joined with a backslash and a `t`, although `--delimiter '\t'` is a tab.

**Cause.** The builder classified the joined key, which is always text.

**Fix.** It counts the forms of each part, and the publish compares each part. The counts stay in `key_form_counts`, with the part's number before the form, so no stored format changes.
Both options share their escapes.

**Tests.** `KeyEncoderTest.countsTheFormsOfEachPart`, `separatorOptionHasTheEscapesOfTheDelimiter`, `PublishCheckScenarioTest.eachPartOfAJoinedKeyIsChecked`.
