//go:build openssl

package libcrypto

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"testing"
)

func TestReplacedCipherEqualsStandardCipher(t *testing.T) {
	suite := findSuite()
	newStandardAEAD := suite.newAEAD
	t.Cleanup(func() { suite.newAEAD = newStandardAEAD })
	if err := ReplaceCipher("libcrypto.so.3"); err != nil {
		t.Fatal(err)
	}
	random := make([]byte, 1<<20)
	rand.Read(random)
	key, nonceMask, header := random[:suite.keySize], random[50:][:nonceSize], random[90:95]
	standard, replaced := newStandardAEAD(key, nonceMask), suite.newAEAD(key, nonceMask)
	if actual := reflect.TypeOf(*findCipherField(replaced)); actual == reflect.TypeOf(*findCipherField(standard)) {
		t.Fatalf("cipher is %v, expected that of OpenSSL", actual)
	}
	for sequence, size := range []int{1, 15, 16, 17, 4097, 16385} {
		nonce := binary.BigEndian.AppendUint64(nil, uint64(sequence))
		record := replaced.Seal(nil, nonce, random[:size], header)
		if !bytes.Equal(record, standard.Seal(nil, nonce, random[:size], header)) {
			t.Errorf("record of %d bytes differs from that of the standard cipher", size)
		}
		if opened, err := replaced.Open(nil, nonce, record, header); !bytes.Equal(opened, random[:size]) {
			t.Errorf("Open of %d bytes returned other bytes and error %v", size, err)
		}
		record[0]++
		if _, err := replaced.Open(nil, nonce, record, header); err == nil {
			t.Errorf("Open accepted a modified record of %d bytes", size)
		}
	}

	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(random) }))
	defer server.Close()
	response, err := server.Client().Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); !bytes.Equal(body, random) {
		t.Errorf("body over %s has %d bytes and error %v, expected the sent bytes", tls.CipherSuiteName(response.TLS.CipherSuite), len(body), err)
	}
}
