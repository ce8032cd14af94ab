# Composite and nested keys

0.4.0 took one column as the key. DynamoDB's exports could not be built, and MongoDB's `_id` silently became the text `{"$oid":"..."}`, which no caller looks up.

| Problem | Rejected | Chosen |
|---|---|---|
| `("a:b", "c")` and `("a", "b:c")` form one key | Relying on the check for duplicates: with equal values the rows merge unnoticed, and a lookup of the absent row finds the other. Escaping: every caller would need it too. Refusing the separator in every part: a last part is often a time or a URL | Only the last part may contain the separator. The first occurrence counts, which also covers `"a:"` before `"::"` |
| Recording the key | New manifest fields: a leader of 0.4.0 would publish a changed separator, which changes every key | `key_column` holds `["country",":","id"]`. Every release compares that text, and builders parse it for the default key |
| Reading a member | A projection in each of four readers and on Spark: faster, and it would keep a member's type | Parse the column's JSON, which every format already produces, in the encoder that both builders share. A binary member is therefore Base64, and a decimal with a fraction is refused |
| A dot in a name | An escape syntax | The longest column name wins. Members are matched by prefix, and two matches are an error |
| The column of a nested key | Omitting it from the value: DynamoDB's only column is `Item` | It stays |

An object as the key is now refused, and the message names its first member. An array is still accepted, since it has no member to name.

The forms of keys are counted for the joined text, so a publish does not detect that one part has become `1001.0` in a CSV file.
