# Variables of flags with digits were ignored

**Found by** an independent, model-run test of formats. `BITLARK_S3_ENDPOINT` had no effect, so a recorder kept Amazon's endpoint.

**Cause.** kong starts a new word at each digit, which gave `BITLARK_S_3_ENDPOINT`.

**Fix.** Every flag with a digit gets the variable with its exact name. The name that `--help` has printed stays as a second choice. `TestVariablesOfFlagsWithDigits`. It has no cost.
