package hls

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"bitlark.example/bitlark/internal/access"
	"bitlark.example/bitlark/internal/access/token"
	"bitlark.example/bitlark/internal/api"
	"bitlark.example/bitlark/internal/cluster"
	"bitlark.example/bitlark/internal/delivery"
	"bitlark.example/bitlark/internal/placement"
)

const (
	steeringTTL = 20 * time.Second
	// A player never updates a pathway, so the token in its URL must outlast many reloads to give
	// the viewer priority. Pathways get new names and tokens once per pathwayPeriod, and a
	// token is valid until the end of the period after its own.
	pathwayPeriod       = 10 * time.Minute
	localBackupCount    = 2
	maxPathwayIDLength  = 64
	queryCurrentPathway = "_HLS_pathway"
)

// listedPathways name the backup servers of a multivariant playlist, which are those of the time of the join.
var listedPathways = [localBackupCount + 1]string{"backup-1", "backup-2", "backup-3"}

// steeringManifest is the document of HLS content steering (draft-pantos-hls-rfc8216bis, section 7).
type steeringManifest struct {
	Version         int            `json:"VERSION"`
	TTL             int            `json:"TTL"`
	ReloadURI       string         `json:"RELOAD-URI,omitempty"`
	PathwayPriority []string       `json:"PATHWAY-PRIORITY"`
	PathwayClones   []pathwayClone `json:"PATHWAY-CLONES,omitempty"`
}

type pathwayClone struct {
	BaseID         string `json:"BASE-ID"`
	ID             string `json:"ID"`
	URIReplacement struct {
		// PerVariantURIs takes precedence. video.js knows only Host, and requires Parameters.
		PerVariantURIs map[string]string `json:"PER-VARIANT-URIS"`
		Host           string            `json:"HOST"`
		Parameters     struct{}          `json:"PARAMS"`
	} `json:"URI-REPLACEMENT"`
}

// AudienceFunc describes the viewers of stream on server, which share their backup servers.
type AudienceFunc func(stream string, server cluster.NodeID) placement.StandbyAudience

// RegisterSteering adds the steering manifest to mux. Directory nodes serve it too: a player
// reloads it there, so that it keeps learning of backup servers after its own server is gone.
func RegisterSteering(mux *access.Mux, roster cluster.RosterSource, signer *token.Signer, describeAudience AudienceFunc) {
	mux.HandleFunc(strings.Replace(api.RouteHLSSession, "{file}", steeringFile, 1), access.ClassViewer, func(writer http.ResponseWriter, request *http.Request) {
		api.SetPlaybackHeaders(writer.Header())
		path, claims, err := parseSessionPath(request, signer)
		if err != nil {
			api.WriteError(writer, err)
			return
		}
		currentPathway := request.URL.Query().Get(queryCurrentPathway)
		if currentPathway == "" || len(currentPathway) > maxPathwayIDLength {
			currentPathway = initialPathway
		}
		manifest := buildSteeringManifest(time.Now(), roster.GetRoster(), signer, path, claims, describeAudience(path.stream, claims.Server), currentPathway)
		document, _ := json.Marshal(manifest) // The type has no value that fails.
		writeDocument(writer, "application/json", document)
	})
}

// buildSteeringManifest ranks currentPathway first, so a player changes servers only on a failure.
// A backup has no slot for the viewer; it admits, redirects or refuses the viewer on arrival.
func buildSteeringManifest(now time.Time, roster *cluster.Roster, signer *token.Signer, path sessionPath, claims token.Claims,
	audience placement.StandbyAudience, currentPathway string,
) steeringManifest {
	period := now.Truncate(pathwayPeriod)
	claims = extendClaims(now, claims)
	manifest := steeringManifest{Version: 1, TTL: int(steeringTTL / time.Second), PathwayPriority: []string{currentPathway}}
	regions := append([]string{path.region}, roster.ListNearestRegions(path.region)...)
	if directories := delivery.SelectMembers(roster, cluster.RoleDirectory, regions, claims, 1); len(directories) > 0 {
		path.token = signer.SignToken(claims)
		manifest.ReloadURI = directories[0].PublicURL + path.buildPath(steeringFile) + path.formatQuery()
	}

	for _, backup := range audience.SelectStandbys(roster, path.region, audience.GetGroup(claims.ViewerID), localBackupCount, 1) {
		clone := pathwayClone{BaseID: initialPathway, ID: fmt.Sprintf("%x-%d", xxh3.HashString(string(backup.ID)), period.Unix())}
		clone.URIReplacement.PerVariantURIs = map[string]string{variantID: buildBackupURL(signer, path, claims, backup)}
		if backupURL, err := url.Parse(backup.PublicURL); err == nil { // Each node validates its own.
			clone.URIReplacement.Host = strings.TrimSuffix(backupURL.Host, ":"+backupURL.Port())
		}
		manifest.PathwayClones = append(manifest.PathwayClones, clone)
		if clone.ID != currentPathway {
			manifest.PathwayPriority = append(manifest.PathwayPriority, clone.ID)
		}
	}
	for _, pathway := range listedPathways { // A player ignores those that it does not know.
		if pathway != currentPathway {
			manifest.PathwayPriority = append(manifest.PathwayPriority, pathway)
		}
	}
	return manifest
}

// extendClaims makes claims valid until the end of the next pathwayPeriod. An expired token does not regain its priority.
func extendClaims(now time.Time, claims token.Claims) token.Claims {
	if claims.ExpiresAt.After(now) {
		claims.ExpiresAt = now.Truncate(pathwayPeriod).Add(2 * pathwayPeriod)
	}
	return claims
}

// buildBackupURL returns the media playlist with which backup continues the session of path.
func buildBackupURL(signer *token.Signer, path sessionPath, claims token.Claims, backup cluster.Member) string {
	claims.Server = backup.ID
	path.token = signer.SignToken(claims)
	return backup.PublicURL + path.buildPath(playlistFile) + path.formatQuery()
}

// selectBackupVariants returns the URLs of listedPathways for a script in a browser, because Shaka Player ignores
// pathway clones. Other players get none: ffmpeg would download from every variant.
func (s *Service) selectBackupVariants(request *http.Request, path sessionPath, claims token.Claims) (urls []string) {
	if !strings.HasPrefix(request.UserAgent(), "Mozilla/") || request.Header.Get("Range") != "" {
		return nil
	}
	audience, claims := s.describeAudience(path.stream, claims.Server), extendClaims(time.Now(), claims)
	backups := audience.SelectStandbys(s.options.Roster.GetRoster(), path.region, audience.GetGroup(claims.ViewerID), localBackupCount, 1)
	for _, backup := range backups[:min(len(backups), len(listedPathways))] {
		urls = append(urls, buildBackupURL(s.options.Signer, path, claims, backup))
	}
	return urls
}
