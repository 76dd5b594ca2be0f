// Package libcrypto lets crypto/tls encrypt with OpenSSL's AES-GCM, which uses 512-bit instructions where Go's uses 128-bit ones.
//
// It needs the build tag openssl. That is off by default, because the executable is then linked dynamically, and because
// this package depends on unexported types of crypto/tls. Turn it on if a server's CPU limits it before its link does,
// and its host has VAES and OpenSSL 3.1 or later. journal/tls-write-path.md has the gain.
package libcrypto
