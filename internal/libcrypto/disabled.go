//go:build !openssl

package libcrypto

import "fmt"

// ReplaceCipher fails in this build.
func ReplaceCipher(libraryPath string) error {
	return fmt.Errorf("cannot load %s: this executable was built without -tags openssl", libraryPath)
}
