# `bitlark publish` exited 0 after input that is not MPEG-TS

Found by an independent, model-run test of the clients.

Valid input followed by 512 KiB of random bytes gave only warnings. Two sync bytes 188 bytes apart counted as a packet, random data has such a pair every 64 KiB, and each one
restarted the count toward the limit of 256 KiB. The false packets were published too.

After skipped bytes, five sync bytes in a row are now required. Cost: fewer than five intact packets between two damaged ones are skipped too.

Test: `TestRandomBytesAfterValidInputAreAnError`.
