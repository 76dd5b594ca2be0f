package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// checkedCertificate is a certificate with the period in which clients accept it.
type checkedCertificate struct {
	*tls.Certificate
	notBefore, notAfter time.Time
	// defect makes clients reject it at any time.
	defect error
}

func newCheckedCertificate(certificate *tls.Certificate, host string) *checkedCertificate {
	leaf := certificate.Leaf
	checked := &checkedCertificate{Certificate: certificate, notBefore: leaf.NotBefore, notAfter: leaf.NotAfter}
	if host != "" {
		// With the leaf as its own root, Verify checks the host, the key usage and the extensions.
		roots := x509.NewCertPool()
		roots.AddCert(leaf)
		_, checked.defect = leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: roots, CurrentTime: leaf.NotBefore})
	}
	// Only the direct issuer counts, because clients can replace the rest by a path of their own.
	var issuerNotAfter time.Time
	for index, encoded := range certificate.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(encoded); err != nil {
			checked.defect = fmt.Errorf("certificate %d of the chain: %w", index+2, err)
		} else if leaf.CheckSignatureFrom(issuer) == nil {
			issuerNotAfter = timing.GetLater(issuerNotAfter, issuer.NotAfter)
			checked.notAfter = timing.GetEarlier(leaf.NotAfter, issuerNotAfter)
		}
	}
	return checked
}

func (c *checkedCertificate) checkUsability(now time.Time) error {
	switch {
	case now.After(c.notAfter):
		return fmt.Errorf("the certificate or its issuer expired at %s", c.notAfter.UTC().Format(time.RFC3339))
	case now.Before(c.notBefore):
		return fmt.Errorf("the certificate is not valid before %s", c.notBefore.UTC().Format(time.RFC3339))
	}
	return c.defect
}
