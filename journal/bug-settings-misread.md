# Settings and secrets were silently misread

**Found by** independent, model-run tests of access control and of the operator's tools, at 074a7c2.

| How it showed | Cause | Fix |
|---|---|---|
| A line of `#`, or a retired secret behind `#`, signed valid URLs | A comment was rejected only for its spaces or its length | A line that starts with `#` or `;`, or has no letter or digit, is an error that names the line |
| `private-streams: [paid-*, null]` left the stream `null` public | The YAML decoder omits null items | List items are text |
| Of two `--config` files, the first was ignored | The flag's last value won | A repeated `--config` is an error |
| `check: true` in the file made a node exit 0 | Only `config` was excluded from the file's keys | Both flags are excluded |
| Ports such as 80800, and `initial-cluster: garbage`, passed `--check` | Not validated | Every port and the member list are validated |
| `016777216` was read as octal | kong parses with base 0 | Integers are decimal |
| `trusted-proxies: ::ffff:10.0.0.2` never matched | Clients' addresses were unmapped, and prefixes were not | Both are unmapped |
| Removing a node made a replaced playback secret valid again | The secrets were those of the newest declaration that remained | The newest secrets are stored and passed on by themselves |
| After one start with a clock that was 2 hours ahead, a rotated playback secret did not apply | Declarations were ordered by wall clocks alone | A starting node declares a time above all that it finds. Nodes publish any time that lies in their future |
| `private-streams.json` with the content `null` crashed the server | The decoder set the map to nil | It reads as an empty list. So does a damaged file, which used to stop the start; the server learns the list from the other nodes |

A first version also required `initial-cluster` to name the node itself. That broke the deployment guide, which checks the settings of hosts that are no members yet.

Skipping comment lines was rejected. A real secret that starts with `#` would be skipped too, and the node would silently sign with the next line.

**Cost.** A node whose secret starts with `#` or `;` no longer starts, so that secret must be rotated before the upgrade. Hexadecimal and octal integers, and
port names such as `:http`, are no longer accepted. The manual never allowed them.

**Tests.** `internal/config/misread_test.go`, `TestMappedPrefixMatchesItsIPv4Addresses`, `TestReplacedPlaybackSecretStaysInvalid`, `TestNodeThatStartsLaterReplacesADeclarationFromAClockThatWasAhead`, `TestDamagedFileCountsAsALostDisk`.
