package devcluster

import (
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/config"
	"bitlark.example/bitlark/internal/host/ports"
)

const (
	standardRTMPPort = 1935
	standardSRTPort  = 9000
)

// addIngresses adds the ingress of each region, whose HTTP listeners have addresses.
func (l *layout) addIngresses(manifest *Manifest, addresses, certificateFlags []string) error {
	passphrasePath := filepath.Join(l.options.DataDir, "srt-passphrase")
	if err := createSecretFile(passphrasePath); err != nil {
		return err
	}
	passphrases, err := config.Ingress{SRTPassphraseFile: passphrasePath}.ReadPassphrases()
	if err != nil {
		return err
	}
	manifest.SRTPassphrase = string(passphrases[0])
	for regionIndex, address := range addresses {
		id, rtmpAddress, srtAddress := fmt.Sprintf("%s-%d-0", cluster.RoleIngress, regionIndex), l.allocateAddress(), l.allocateAddress()
		if regionIndex == 0 && l.options.Port != 0 && l.options.Port != standardRTMPPort && areStandardPortsFree() {
			rtmpAddress, srtAddress = ports.FormatLoopbackAddress(standardRTMPPort), ports.FormatLoopbackAddress(standardSRTPort)
		}
		manifest.RTMPURLs, manifest.SRTURLs = append(manifest.RTMPURLs, "rtmp://"+rtmpAddress+"/live"), append(manifest.SRTURLs, "srt://"+srtAddress)
		nearestIndex := regionIndex * l.options.DirectoriesPerRegion
		argv := append([]string{
			l.executable, string(cluster.RoleIngress), "--id=" + id, "--listen=" + address,
			"--directory-urls=" + strings.Join(slices.Concat(manifest.DirectoryURLs[nearestIndex:], manifest.DirectoryURLs[:nearestIndex]), ","),
			"--rtmp-listen=" + rtmpAddress, "--srt-listen=" + srtAddress, "--srt-passphrase-file=" + passphrasePath,
		}, certificateFlags...)
		if l.options.TLS {
			rtmpsAddress := l.allocateAddress()
			manifest.RTMPSURLs = append(manifest.RTMPSURLs, "rtmps://"+rtmpsAddress+"/live")
			argv = append(argv, "--rtmps-listen="+rtmpsAddress, "--ca-file="+manifest.CAFile)
		}
		manifest.Nodes = append(manifest.Nodes, Node{
			ID: id, Role: cluster.RoleIngress, Region: formatRegion(regionIndex), URL: "http://" + address,
			DataDir: filepath.Join(l.options.DataDir, id), Argv: append(argv, l.options.IngressFlag...),
		})
	}
	return nil
}

func areStandardPortsFree() bool {
	socket, err := net.ListenPacket("udp", ports.FormatLoopbackAddress(standardSRTPort))
	return err == nil && socket.Close() == nil && checkPortIsFree(standardRTMPPort) == nil
}
