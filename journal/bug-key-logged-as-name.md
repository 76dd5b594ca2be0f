# A misplaced key was logged as a stream's name

**Found by** an independent, model-run test of the site's API. An ffmpeg URL without the stream's name put the valid key in the log, and in the status, which the read token can read.

**Cause.** A key is a valid stream name, and a rejection is recorded before any authentication.

**Options.** The key's signature cannot identify it, because it depends on the stream's name, which is missing. Filtering each log call would miss the next one, and every error that quotes a field.

**Fix.** The log's handler shortens each run of 26 or more base32 letters, in either case and in every field, to its first six. The status does the same with the detail of a rejection,
and with the name of a stream that is offline and has saved nothing. No metric has a label with a client's text.

**Cost.** A log also shortens a real name or ID that has such a run. The API lists a live stream under its whole name.

**Tests.** `TestLogHasNoKeyInAnyField`, `TestMisplacedKeyIsNeitherLoggedNorReported`.
