package credentials

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// issueChain returns the PEM blocks of a leaf, its intermediate and its root, and the path of the leaf's key.
func issueChain(t testing.TB, name string) (blocks [3]string, keyPath string) {
	var issued *tls.Certificate
	for index := 2; index >= 0; index-- {
		var err error
		issued, err = IssueCertificate(&x509.Certificate{
			Subject: pkix.Name{CommonName: fmt.Sprint(name, index)}, NotAfter: time.Now().Add(time.Hour), IsCA: index > 0, BasicConstraintsValid: true,
		}, issued)
		if err != nil {
			t.Fatal(err)
		}
		blocks[index] = string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: issued.Certificate[0]}))
	}
	keyPath = filepath.Join(t.TempDir(), "leaf.key")
	if err := WriteKeyPair(keyPath+".crt", keyPath, issued); err != nil {
		t.Fatal(err)
	}
	return blocks, keyPath
}

func TestRenewedChainLoadsWholeOrLeavesThePreviousOne(t *testing.T) {
	blocks, keyPath := issueChain(t, "first")
	otherBlocks, _ := issueChain(t, "other")
	leaf, intermediate, root := blocks[0], blocks[1], blocks[2]
	chain, path := leaf+intermediate+root, keyPath+".crt"
	for name, test := range map[string]struct{ content, expectedError string }{
		"byte order marks":   {"\ufeff" + leaf + "\ufeff" + intermediate + root, ""},
		"CRLF":               {strings.ReplaceAll(chain, "\n", "\r\n"), ""},
		"CR":                 {strings.ReplaceAll(chain, "\n", "\r"), ""},
		"indented":           {strings.ReplaceAll(chain, "\n", " \n\t"), ""},
		"no final newlines":  {strings.TrimSpace(leaf) + strings.TrimSpace(intermediate) + strings.TrimSpace(root), ""},
		"comments":           {"Bag Attributes\n" + leaf + "# ----- R3 -----\n" + intermediate + "---\n" + root + "---\n", ""},
		"truncated":          {leaf + intermediate[:300], "truncated"},
		"truncated boundary": {leaf + intermediate + root[:8], "truncated"},
		"truncated middle":   {leaf + intermediate[:300] + root, "truncated"},
		"no first boundary":  {leaf + intermediate[28:] + root, "truncated"},
		"zeros":              {leaf + intermediate + "\x00\x00", "truncated"},
		"typographic dashes": {leaf + strings.ReplaceAll(intermediate, "-----", "\u2014\u2013") + root, "malformed"},
		"missing line":       {leaf + intermediate[:28] + intermediate[28+65:] + root, "x509: malformed"},
		"invalid character":  {leaf + intermediate[:40] + "!" + intermediate[41:] + root, "base64"},
		"other format":       {leaf + strings.ReplaceAll(intermediate, " CERT", " TRUSTED CERT") + root, "TRUSTED CERTIFICATE"},
		"UTF-16":             {strings.Join(strings.Split(chain, ""), "\x00"), "UTF-16"},
		"empty":              {"", "no PEM block"},
		"leaf alone":         {leaf, `lacks the issuer "CN=first1"`},
		"other intermediate": {leaf + otherBlocks[1], `lacks the issuer "CN=first1"`},
		"reversed":           {root + intermediate + leaf, "private key does not match"},
	} {
		t.Run(name, func(t *testing.T) {
			writeChain := func(content string) {
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
			}
			writeChain(leaf + intermediate)
			certificate, err := LoadCertificate(path, keyPath, Verifier{})
			if err != nil {
				t.Fatal(err)
			}
			writeChain(test.content)
			certificate.ReloadOnce(slog.New(slog.DiscardHandler))
			expectedCount, expectedError := 2, test.expectedError
			if expectedError == "" {
				expectedCount, expectedError = 3, "<nil>"
			}
			actualCount, err := len(certificate.current.Load().Certificate.Certificate), certificate.GetReloadError()
			if actualCount != expectedCount || !strings.Contains(fmt.Sprint(err), expectedError) {
				t.Errorf("chain has %d certificates and error %v, expected %d and %s", actualCount, err, expectedCount, expectedError)
			}
		})
	}
}

func FuzzNormalizePEM(f *testing.F) {
	blocks, _ := issueChain(f, "seed")
	f.Add([]byte(blocks[0] + "text\n" + blocks[1]))
	f.Fuzz(func(t *testing.T, content []byte) {
		normalized, err := normalizePEM(content)
		if err != nil {
			return
		}
		actual := 0
		for block, rest := pem.Decode(normalized); block != nil; block, rest = pem.Decode(rest) {
			if block.Type == "CERTIFICATE" {
				actual++
			}
		}
		if expected := bytes.Count(content, []byte("-----BEGIN CERTIFICATE-----")); actual < expected {
			t.Errorf("%d certificates remain, expected %d", actual, expected)
		}
	})
}
