//go:build openssl

package libcrypto

import (
	"crypto"
	"crypto/cipher"
	"crypto/tls"
	"fmt"
	"reflect"
	"slices"
	_ "unsafe" // For go:linkname.

	"github.com/microsoft/go-crypto-openssl/openssl"
	"github.com/microsoft/go-crypto-openssl/osslsetup"
)

const nonceSize = 12

// cipherSuite has the layout of cipherSuiteTLS13 in crypto/tls.
type cipherSuite struct {
	id      uint16
	keySize int
	newAEAD func(key, nonceMask []byte) cipher.AEAD
	_       crypto.Hash
}

// Go keeps the name and type of this variable for the packages that link to it (go.dev/issue/67401).
//
//go:linkname cipherSuites crypto/tls.cipherSuitesTLS13
var cipherSuites []*cipherSuite

// ReplaceCipher loads libraryPath with dlopen, and uses it for TLS_AES_128_GCM_SHA256 in the whole process.
// Handshakes, keys, nonces and records stay in crypto/tls. It must precede every use of TLS.
func ReplaceCipher(libraryPath string) error {
	if err := osslsetup.Init(libraryPath); err != nil {
		return fmt.Errorf("load %s: %w", libraryPath, err)
	}
	suite := findSuite()
	newStandardAEAD, testKey := suite.newAEAD, make([]byte, suite.keySize)
	if standard := newStandardAEAD(testKey, make([]byte, nonceSize)); findCipherField(standard) == nil {
		return fmt.Errorf("%T of crypto/tls has no field aead of type cipher.AEAD", standard)
	}
	if _, err := newCipher(testKey); err != nil {
		return fmt.Errorf("create an AES-GCM cipher with %s: %w", libraryPath, err)
	}
	suite.newAEAD = func(key, nonceMask []byte) cipher.AEAD {
		standard := newStandardAEAD(key, nonceMask)
		if replacement, err := newCipher(key); err == nil { // Otherwise Go's cipher gives the same bytes.
			*findCipherField(standard) = replacement
		}
		return standard
	}
	return nil
}

func findSuite() *cipherSuite {
	return cipherSuites[slices.IndexFunc(cipherSuites, func(suite *cipherSuite) bool { return suite.id == tls.TLS_AES_128_GCM_SHA256 })]
}

// newCipher returns a cipher that panics unless its nonces increase, as Go's does.
func newCipher(key []byte) (cipher.AEAD, error) {
	block, err := openssl.NewAESCipher(key)
	if err != nil {
		return nil, err
	}
	return openssl.NewGCMTLS13(block)
}

// findCipherField returns the cipher inside the wrapper with which crypto/tls masks nonces, or nil.
func findCipherField(wrapper cipher.AEAD) *cipher.AEAD {
	field := reflect.ValueOf(wrapper).Elem().FieldByName("aead")
	if !field.IsValid() || field.Type() != reflect.TypeFor[cipher.AEAD]() {
		return nil
	}
	return (*cipher.AEAD)(field.Addr().UnsafePointer())
}
