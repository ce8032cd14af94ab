# The Java client and the Node chain example returned another key's row

**Found by** a model testing the clients (`clients-8`) and one that followed up on leads (`followup-4`).

**How it showed.** `get("who\uD83D")` returned the row of `who?`. The Node example reported a binary person id, or the id `.`, as absent, and gave the row of `17` for that id after a byte-order mark.

**Cause.** `String.getBytes` replaces an unpaired surrogate with `?`, and seven calls used it. The example decoded the id as text, and put it into a URL that `fetch` normalizes.

**Fix.** `Keys.encodeKey` refuses unpaired surrogates, and every `String` key passes through it. The example sends both keys in Base64 to the batch endpoint.
Node and the JVM also replace undecodable bytes of a command line with U+FFFD, so those examples now refuse such an argument, as `flipstore get` does.
`http.js` printed the Base64 form of a binary value as if it were the value, and now labels it.

**Cost.** One more pass over the characters of a `String` key; not measured.

**Tests.** `CallArgumentTest` and `ExampleRobustnessTest`. The first fails without the check in `Keys`, and the second with the examples of 0.3.0.
