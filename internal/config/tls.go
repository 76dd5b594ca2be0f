package config

import "fmt"

// TLSFiles names a certificate and its key.
type TLSFiles struct {
	CertFile string `help:"PEM certificate, which is reloaded when it changes." type:"path"`
	KeyFile  string `help:"PEM key of the certificate." type:"path"`
}

// MutualTLSFiles replaces the identity that is derived from the cluster secret.
type MutualTLSFiles struct {
	TLSFiles `embed:""`

	CAFile string `help:"PEM authorities of the other side. Without it, the identity is derived from the cluster secret." type:"path" name:"ca-file"`
}

func (f TLSFiles) checkFiles(keyPrefix string) error {
	if (f.CertFile == "") != (f.KeyFile == "") {
		return fmt.Errorf("%[1]scert-file and %[1]skey-file must be set together", keyPrefix)
	}
	return nil
}

func (f MutualTLSFiles) checkFiles(keyPrefix string) error {
	if f.CertFile != "" && f.CAFile == "" {
		return fmt.Errorf("%[1]scert-file needs %[1]sca-file", keyPrefix)
	}
	return f.TLSFiles.checkFiles(keyPrefix)
}
