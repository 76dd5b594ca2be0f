package node

import (
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/events/webhook"
	"bitlark.example/bitlark/internal/transport/clientaddress"
)

// LoadedFiles has the contents of the files that a node's settings name. A node that starts again within its
// process keeps them, because the operator may be replacing those files. The zero value has read none.
type LoadedFiles struct {
	keys      *keyring
	directory *directoryFiles
}

type directoryFiles struct {
	adminToken, readToken string
	addresses             *clientaddress.Resolver
	webhookSigner         webhook.Signer
}

func (f *LoadedFiles) loadKeyring(settings config.Node) (keyring, error) {
	if f.keys == nil {
		var keys keyring
		if err := keys.loadCredentials(settings); err != nil {
			return keyring{}, err
		}
		f.keys = &keys
	}
	return *f.keys, nil
}

func (f *LoadedFiles) loadDirectoryFiles(settings config.Directory) (*directoryFiles, error) {
	if f.directory != nil {
		return f.directory, nil
	}
	adminToken, err := config.ReadAdminToken(settings.AdminTokenFile)
	if err != nil {
		return nil, err
	}
	readToken, err := settings.LoadReadToken(adminToken)
	if err != nil {
		return nil, err
	}
	prefixesByRegion, err := settings.ReadRegionMap()
	if err != nil {
		return nil, err
	}
	addresses, err := clientaddress.NewResolver(settings.TrustedProxies, prefixesByRegion)
	if err != nil {
		return nil, err
	}
	webhookSigner, err := loadWebhookSigner(settings)
	if err != nil {
		return nil, err
	}
	f.directory = &directoryFiles{adminToken, readToken, addresses, webhookSigner}
	return f.directory, nil
}
