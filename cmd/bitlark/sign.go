package main

import (
	"fmt"
	"strings"
	"time"

	"bitlark.example/bitlark/client"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/config"
)

// SignCommand signs a playback URL.
type SignCommand struct {
	StreamArguments
	PlaybackSecretFile string        `default:"bitlark-data/playback-secret" type:"path" help:"The nodes' playback-secret-file. Its first line signs. The default is that of bitlark dev."`
	Viewer             string        `help:"Name of the viewer, which the signature then covers."`
	ValidFor           time.Duration `default:"6h" help:"Playback stops after this time."`
	Format             string        `enum:"hls,page,live,signature" default:"hls" help:"Print the URL of: hls, page or live; or only the signature."`
}

// Run prints the URL. It makes no request.
func (c *SignCommand) Run() error {
	stream, err := api.ParseStreamName(c.Stream)
	if err != nil {
		return err
	}
	if c.ValidFor < time.Second {
		return fmt.Errorf("--valid-for is %v, expected at least 1s", c.ValidFor)
	}
	secrets, err := config.ReadSecretFile("playback-secret-file", c.PlaybackSecretFile)
	if err != nil {
		return err
	}
	output, err := client.SignPlayback(secrets[0], stream, c.Viewer, time.Now().Add(c.ValidFor))
	if err != nil {
		return err
	}
	paths := map[string]string{"hls": "/hls/" + stream + "/index.m3u8", "page": "/watch/" + stream, "live": "/v1/streams/" + stream + "/live"}
	if path, isURL := paths[c.Format]; isURL && len(c.URLs) > 0 {
		output = strings.TrimSuffix(c.URLs[0], "/") + path + "?" + api.QuerySignature + "=" + output
	}
	fmt.Println(output)
	return nil
}
