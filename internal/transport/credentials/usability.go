package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"bitlark.example/bitlark/internal/timing"
)

// checkedCertificate is a certificate with the period in which clients accept it.
type checkedCertificate struct {
	*tls.Certificate
	notBefore, notAfter time.Time
	// issuer is the certificate of the chain that has signed the leaf, or nil.
	issuer *x509.Certificate
	// defect makes clients reject it at any time.
	defect error
}

// Verifier describes how the other side of a connection verifies a certificate. Zero fields are unknown.
type Verifier struct {
	Host        string
	Authorities *x509.CertPool
	// Usages must all be permitted.
	Usages []x509.ExtKeyUsage
}

func newCheckedCertificate(certificate *tls.Certificate, verifier Verifier) *checkedCertificate {
	leaf := certificate.Leaf
	checked := &checkedCertificate{Certificate: certificate, notBefore: leaf.NotBefore, notAfter: leaf.NotAfter}
	options := x509.VerifyOptions{
		DNSName: verifier.Host, Roots: verifier.Authorities, Intermediates: x509.NewCertPool(),
		CurrentTime: timing.GetEarlier(timing.GetLater(time.Now(), leaf.NotBefore), leaf.NotAfter), // checkUsability judges the leaf's dates.
	}
	if options.Roots == nil { // With the leaf as its own root, Verify checks the host, the key usage and the extensions.
		options.Roots = x509.NewCertPool()
		options.Roots.AddCert(leaf)
	}
	// Only the direct issuer counts, because clients can replace the rest by a path of their own.
	var issuerNotAfter time.Time
	for index, encoded := range certificate.Certificate[1:] {
		if issuer, err := x509.ParseCertificate(encoded); err != nil {
			checked.defect = fmt.Errorf("certificate %d of the chain: %w", index+2, err)
		} else if options.Intermediates.AddCert(issuer); leaf.CheckSignatureFrom(issuer) == nil {
			checked.issuer = issuer
			issuerNotAfter = timing.GetLater(issuerNotAfter, issuer.NotAfter)
			checked.notAfter = timing.GetEarlier(leaf.NotAfter, issuerNotAfter)
		}
	}
	for options.KeyUsages = range slices.Chunk(verifier.Usages, 1) { // Verify accepts a chain that permits any one of KeyUsages.
		if _, err := leaf.Verify(options); err != nil {
			checked.defect = err
		}
	}
	return checked
}

func (c *checkedCertificate) hasIntermediate() bool {
	return c.issuer != nil && !isSelfIssued(c.issuer)
}

func isSelfIssued(certificate *x509.Certificate) bool {
	return slices.Equal(certificate.RawIssuer, certificate.RawSubject)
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
