// Package srt receives MPEG-TS from encoders that call over SRT, in live mode with handshake version 5 (draft-sharabayko-srt).
//
// One goroutine for each socket answers handshakes and appends datagrams to their connection's bounded inbox. One for each
// connection runs the protocol, and passes payloads to the goroutine of ingress.Service.ServeConnection, whose sink may block.
// gosrt supplies only codecs and ciphers, because its connections run in
// goroutines whose panics nobody can recover (journal/ingress-srt-receiver.md). The invariants are:
//
//   - A panic ends one connection, or drops one handshake.
//   - A shutdown packet is a clean stop only if the caller has answered a recent acknowledgement, or never answers any.
//   - A caller has no state before it returns its cookie.
//   - Payloads reach the demultiplexer in order and without delay. A missing one is awaited for the latency or 1 s,
//     whichever is longer, and then marked as lost.
package srt
