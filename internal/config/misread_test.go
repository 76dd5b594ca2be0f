package config

import (
	"slices"
	"strings"
	"testing"
)

func TestCommentOrSeparatorIsNoSecret(t *testing.T) {
	for _, line := range []string{strings.Repeat("#", 20), "#retired-secret-0123456789", ";retired-secret-0123456789", strings.Repeat("-", 20), "=-=-=-=-=-=-=-=-=-"} {
		if _, err := (Common{SecretFile: writeFile(t, "0123456789abcdef\n"+line+"\n")}).ReadSecrets(); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("error for the line %q = %v, expected it to name line 2", line, err)
		}
	}
}

func TestValuesAreReadAsWritten(t *testing.T) {
	settings, err := parseServer(t, validServerYAML+"private-streams: [paid-*, null]\nplayback-secret-file: /secret\nmax-segment-bytes: 016777216\n")
	if err != nil || !slices.Equal(settings.PrivateStreams, []string{"paid-*", "null"}) || settings.MaxSegmentBytes != 16777216 {
		t.Errorf("settings = %+v, %v; expected the stream null and 16777216 bytes", settings, err)
	}
}

func TestSecondSettingsFileIsRejected(t *testing.T) {
	if _, err := parseServer(t, "private-streams: [paid-*]", "--config", writeFile(t, validServerYAML)); err == nil || !strings.Contains(err.Error(), "only one") {
		t.Errorf("error = %v, expected that only one file is allowed", err)
	}
}

func TestCheckIsNoKeyOfTheFile(t *testing.T) {
	if _, err := parseServer(t, validServerYAML+"check: true"); err == nil || !strings.Contains(err.Error(), `unknown key "check"`) {
		t.Errorf("error = %v, expected an unknown key", err)
	}
}

func TestInvalidPortIsRejected(t *testing.T) {
	for _, flag := range []string{
		"--public-url=http://edge.example:80800", "--public-url=http://edge.example:0", "--peer-address=edge.example:7070/", "--peer-address=edge.example:0",
		"--listen=:99999", "--peer-listen=:70x70", "--etcd-endpoints=https://a.example:237900",
	} {
		key, _, _ := strings.Cut(flag[2:], "=")
		if _, err := parseServer(t, validServerYAML, flag); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("error for %s = %v, expected it to name %s", flag, err, key)
		}
	}
}

func TestInvalidEtcdMemberSettingsAreRejected(t *testing.T) {
	for key, modify := range map[string]func(*Metadata){
		"":                func(m *Metadata) { m.InitialCluster = "a=https://a.example:2380,b=https://b.example:2380" },
		"initial-cluster": func(m *Metadata) { m.InitialCluster = "garbage" },
		"client-url":      func(m *Metadata) { m.ClientURL = "https://a.example:237900" },
	} {
		settings := NewDefault[Metadata]()
		settings.ID, settings.DataDir, settings.ClientURL, settings.PeerURL = "a", "/data", "https://a.example:2379", "https://a.example:2380"
		modify(&settings)
		if err := settings.CheckSettings(); (err == nil) != (key == "") || (err != nil && !strings.Contains(err.Error(), key)) {
			t.Errorf("error = %v, expected one for the key %q", err, key)
		}
	}
}
