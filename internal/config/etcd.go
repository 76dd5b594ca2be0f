package config

import (
	"errors"
	"slices"
	"strings"
)

// EtcdAccess holds the settings with which a maintenance command reaches etcd.
type EtcdAccess struct {
	EtcdEndpoints []string       `help:"Client URLs of the etcd members."`
	SecretFile    string         `help:"File with the cluster secrets. It is not needed with --etcd-ca-file." type:"path"`
	EtcdTLS       MutualTLSFiles `embed:"" prefix:"etcd-"`
}

// CheckSettings reports every invalid setting by its key.
func (a EtcdAccess) CheckSettings() error { return checkEtcdSettings(a.EtcdEndpoints, a.EtcdTLS) }

func checkEtcdSettings(endpoints []string, files MutualTLSFiles) error {
	return errors.Join(checkRequired("etcd-endpoints", strings.Join(endpoints, "")), files.checkFiles("etcd-"), checkBaseURLs("etcd-endpoints", endpoints))
}

// IsEtcdExternal reports whether endpoints are not those of metadata nodes, which accept only TLS with the cluster's own identity.
func IsEtcdExternal(endpoints []string, files MutualTLSFiles) bool {
	return files.CAFile != "" || slices.ContainsFunc(endpoints, func(endpoint string) bool { return strings.HasPrefix(endpoint, "http://") })
}
