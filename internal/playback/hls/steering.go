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
	"bitlark.example/bitlark/internal/segment"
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
	// queryVariants has the renditions of the session's variants, separated by commas. A later broadcast may have others.
	queryVariants = "variants"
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
type AudienceFunc func(key cluster.ReplicaKey, server cluster.NodeID) placement.StandbyAudience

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
		renditions, err := parseVariants(request.URL.Query().Get(queryVariants))
		if err != nil {
			api.WriteError(writer, err)
			return
		}
		audience := describeAudience(path.getDefaultKey(), claims.Server)
		for _, rendition := range renditions {
			if audience.GroupCount == 0 && rendition != "" { // The highest rendition with viewers decides.
				audience = describeAudience(cluster.FormatReplicaKey(path.stream, rendition), claims.Server)
			}
		}
		manifest := buildSteeringManifest(time.Now(), roster.GetRoster(), signer, path, claims, audience, currentPathway, renditions)
		document, _ := json.Marshal(manifest) // The type has no value that fails.
		writeDocument(writer, "application/json", document)
	})
}

// parseVariants returns one name of "" for a session without renditions.
func parseVariants(value string) ([]string, error) {
	renditions := strings.SplitN(value, ",", segment.MaxRenditionCount)
	for _, name := range renditions {
		if err := segment.ValidateRenditionName(name); value != "" && err != nil {
			return nil, api.NewInvalidRequest("%s: %v", queryVariants, err)
		}
	}
	return renditions, nil
}

// buildSteeringURL returns the steering manifest of a session with the variants of renditions, on the node at baseURL.
func (p sessionPath) buildSteeringURL(baseURL string, renditions []string) string {
	query, separator := p.formatQuery(), "?"
	if query != "" {
		separator = "&"
	}
	if names := strings.Join(renditions, ","); names != "" {
		query += separator + queryVariants + "=" + url.QueryEscape(names)
	}
	return baseURL + p.buildPath(steeringFile) + query
}

// buildSteeringManifest ranks currentPathway first, so a player changes servers only on a failure.
// A backup has no slot for the viewer; it admits, redirects or refuses the viewer on arrival.
func buildSteeringManifest(now time.Time, roster *cluster.Roster, signer *token.Signer, path sessionPath, claims token.Claims,
	audience placement.StandbyAudience, currentPathway string, renditions []string,
) steeringManifest {
	period := now.Truncate(pathwayPeriod)
	claims = extendClaims(now, claims)
	manifest := steeringManifest{Version: 1, TTL: int(steeringTTL / time.Second), PathwayPriority: []string{currentPathway}}
	regions := append([]string{path.region}, roster.ListNearestRegions(path.region)...)
	if directories := delivery.SelectMembers(roster, cluster.RoleDirectory, regions, claims, 1); len(directories) > 0 {
		path.token = signer.SignToken(claims)
		manifest.ReloadURI = path.buildSteeringURL(directories[0].PublicURL, renditions)
	}

	for _, backup := range audience.SelectStandbys(roster, path.region, audience.GetGroup(claims.ViewerID), localBackupCount, 1) {
		clone := pathwayClone{BaseID: initialPathway, ID: fmt.Sprintf("%x-%d", xxh3.HashString(string(backup.ID)), period.Unix())}
		clone.URIReplacement.PerVariantURIs = make(map[string]string)
		server := newBackupPathway(signer, path, claims, backup)
		for _, rendition := range renditions {
			clone.URIReplacement.PerVariantURIs[formatVariantID(rendition)] = server.path.buildPlaylistURL(server.baseURL, rendition)
		}
		if backupURL, err := url.Parse(backup.PublicURL); err == nil { // Each node validates its own.
			clone.URIReplacement.Host = strings.TrimSuffix(backupURL.Host, ":"+backupURL.Port())
		}
		manifest.PathwayClones = append(manifest.PathwayClones, clone)
		if clone.ID != currentPathway {
			manifest.PathwayPriority = append(manifest.PathwayPriority, clone.ID)
		}
	}
	for _, id := range listedPathways { // A player ignores those that it does not know.
		if id != currentPathway {
			manifest.PathwayPriority = append(manifest.PathwayPriority, id)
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

// pathway is a session on one server.
type pathway struct {
	baseURL string
	path    sessionPath
}

// newBackupPathway returns the pathway on which backup continues the session of path.
func newBackupPathway(signer *token.Signer, path sessionPath, claims token.Claims, backup cluster.Member) pathway {
	claims.Server = backup.ID
	path.token = signer.SignToken(claims)
	return pathway{backup.PublicURL, path}
}

// isBrowserScript reports whether request is from a script in a browser. Chromium's own player sends Range.
func isBrowserScript(request *http.Request) bool {
	return strings.HasPrefix(request.UserAgent(), "Mozilla/") && request.Header.Get("Range") == ""
}

// selectBackupPathways returns listedPathways for a script in a browser, because Shaka Player ignores
// pathway clones. Other players get none: ffmpeg would download from every variant.
func (s *Service) selectBackupPathways(request *http.Request, path sessionPath, claims token.Claims) (pathways []pathway) {
	if !isBrowserScript(request) {
		return nil
	}
	audience, claims := s.describeAudience(path.key, claims.Server), extendClaims(time.Now(), claims)
	backups := audience.SelectStandbys(s.options.Roster.GetRoster(), path.region, audience.GetGroup(claims.ViewerID), localBackupCount, 1)
	for _, backup := range backups[:min(len(backups), len(listedPathways))] {
		pathways = append(pathways, newBackupPathway(s.options.Signer, path, claims, backup))
	}
	return pathways
}
