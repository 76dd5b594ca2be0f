package node

import (
	"context"
	"log/slog"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/metadata"
	"bitlark.example/bitlark/internal/transport/peer"
)

// OpenMaintenance reaches etcd with the credentials of a node. The caller must close the result.
func OpenMaintenance(settings config.EtcdAccess) (*metadata.Maintenance, error) {
	if err := settings.CheckSettings(); err != nil {
		return nil, err
	}
	var keys keyring
	var err error
	if settings.EtcdTLS.CAFile == "" {
		if keys.secrets, err = config.ReadSecretFile("secret-file", settings.SecretFile); err != nil {
			return nil, err
		}
	}
	etcdTLS, err := keys.loadMutualTLS("etcd-", settings.EtcdTLS, "")
	if err != nil {
		return nil, err
	}
	options := metadata.Options{Endpoints: settings.EtcdEndpoints, TLS: etcdTLS, Dial: dialTCP, IsExternal: config.IsEtcdExternal(settings.EtcdEndpoints, settings.EtcdTLS)}
	if settings.EtcdTLS.CAFile == "" { // etcdTLS is then the cluster's own identity, which peers use by default.
		options.IsRunning = newMaintenanceProbe(peer.Options{Self: "maintenance", Secrets: keys.secrets, TLS: etcdTLS, Dial: dialTCP, Logger: slog.Default()})
	}
	return metadata.NewMaintenance(options)
}

// newMaintenanceProbe is newBootProbe with and without options.TLS, because a command does not know the peer-plaintext of the nodes.
func newMaintenanceProbe(options peer.Options) func(context.Context, cluster.Member) bool {
	answersWithTLS := newBootProbe(options)
	options.TLS = nil
	answersInPlaintext := newBootProbe(options)
	return func(ctx context.Context, registered cluster.Member) bool {
		return answersWithTLS(ctx, registered) || answersInPlaintext(ctx, registered)
	}
}
