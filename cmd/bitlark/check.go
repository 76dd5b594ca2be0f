package main

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/alecthomas/kong"

	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host"
	"bitlark.example/bitlark/internal/node"
	"bitlark.example/bitlark/internal/transport/clientaddress"
	"bitlark.example/bitlark/internal/transport/congestion"
)

func checkNodeFiles(settings config.Node, prefixesByRegion map[string][]string) error {
	_, err := clientaddress.NewResolver(settings.TrustedProxies, prefixesByRegion)
	return errors.Join(err, node.CheckCredentials(settings))
}

func checkServer(parsed *kong.Context, settings config.Server) error {
	if err := printSettings(parsed, checkNodeFiles(settings.Node, nil)); err != nil {
		return err
	}
	for _, err := range []error{host.CheckInitialWindow(host.ReadInitialWindow()), congestion.CheckAlgorithm(settings.CongestionControl)} {
		if err != nil {
			fmt.Println("# warning:", err)
		}
	}
	return nil
}

func checkDirectory(parsed *kong.Context, settings config.Directory) error {
	adminToken, tokenError := config.ReadAdminToken(settings.AdminTokenFile)
	_, readTokenError := settings.LoadReadToken(adminToken)
	prefixesByRegion, mapError := settings.ReadRegionMap()
	if err := printSettings(parsed, errors.Join(tokenError, readTokenError, mapError, node.CheckWebhookSecrets(settings), checkNodeFiles(settings.Node, prefixesByRegion))); err != nil {
		return err
	}
	for _, region := range slices.Sorted(maps.Keys(prefixesByRegion)) {
		fmt.Printf("# region %s has %d prefixes\n", region, len(prefixesByRegion[region]))
	}
	return nil
}

// printSettings returns checkError if there is one, and otherwise prints each setting that has a
// value. Secrets are in files, so no setting is secret.
func printSettings(parsed *kong.Context, checkError error) error {
	if checkError != nil {
		return checkError
	}
	for _, flag := range parsed.Selected().Flags {
		value := flag.Target.Interface()
		if list, isList := value.([]string); isList {
			value = strings.Join(list, ",")
		}
		if flag.Name != "config" && flag.Name != "check" && (flag.HasDefault || !reflect.ValueOf(value).IsZero()) {
			fmt.Printf("%s: %v\n", flag.Name, value)
		}
	}
	return nil
}
