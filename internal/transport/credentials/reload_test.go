package credentials

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestUnusableCertificateIsReportedAndReplacesNoUsableOne(t *testing.T) {
	for expected, modify := range map[string]func(leaf, issuer *x509.Certificate){
		"expired at 1999":        func(leaf, _ *x509.Certificate) { leaf.NotAfter = time.Now().Add(-time.Hour) },
		"issuer expired at 1999": func(_, issuer *x509.Certificate) { issuer.NotAfter = time.Now().Add(-time.Hour) },
		"not valid before":       func(leaf, _ *x509.Certificate) { leaf.NotBefore = time.Now().Add(30 * time.Minute) },
		"not a.example.net":      func(leaf, _ *x509.Certificate) { leaf.DNSNames = []string{"b.example.net"} },
		"incompatible key usage": func(leaf, _ *x509.Certificate) { leaf.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
	} {
		synctest.Test(t, func(t *testing.T) {
			checkError := func(err error, expected string) {
				t.Helper()
				if !strings.Contains(fmt.Sprint(err), expected) {
					t.Fatalf("error = %v, expected %s", err, expected)
				}
			}
			path := filepath.Join(t.TempDir(), "public")
			writeFiles := func(modify func(leaf, issuer *x509.Certificate)) {
				leaf := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), NotBefore: time.Unix(0, 0), DNSNames: []string{"*.example.net"}}
				issuer := &x509.Certificate{NotAfter: leaf.NotAfter, Subject: pkix.Name{CommonName: "issuer"}, IsCA: true, BasicConstraintsValid: true}
				modify(leaf, issuer)
				authority, err := IssueCertificate(issuer, nil)
				checkError(err, "<nil>")
				issued, err := IssueCertificate(leaf, authority)
				checkError(err, "<nil>")
				issued.Certificate = append(issued.Certificate, authority.Certificate...)
				checkError(WriteKeyPair(path+".crt", path+".key", issued), "<nil>")
			}
			writeFiles(func(leaf, _ *x509.Certificate) { leaf.NotAfter = time.Now().Add(time.Minute) })
			certificate, err := LoadCertificate(path+".crt", path+".key", Verifier{Host: "a.example.net", Usages: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}})
			checkError(err, "<nil>")
			go certificate.ReloadFiles(t.Context(), slog.New(slog.DiscardHandler))

			writeFiles(modify)
			time.Sleep(reloadInterval + time.Second)
			checkError(certificate.CheckUsability(), "<nil>")
			checkError(certificate.GetReloadError(), expected)
			time.Sleep(time.Minute)
			checkError(certificate.CheckUsability(), expected)
			writeFiles(func(_, _ *x509.Certificate) {})
			time.Sleep(reloadInterval)
			checkError(certificate.CheckUsability(), "<nil>")
		})
	}
}
