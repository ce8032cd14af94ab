/** Returns the command line's arguments, and refuses any that Node could not decode exactly. */
export function readArguments() {
  const values = process.argv.slice(2);
  // Node replaces invalid UTF-8 with U+FFFD, which would make it a different key.
  if (values.some((value) => value.includes("\uFFFD"))) {
    throw new Error("An argument is not valid UTF-8, or contains U+FFFD");
  }
  return values;
}
