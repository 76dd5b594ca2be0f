package store

import (
	"context"
	"strconv"

	grpcmetadata "google.golang.org/grpc/metadata"
)

const endpointCountHeader = "bitlark-endpoint-count"

// endpointCountCredentials adds the number of a client's endpoints to each of its gRPC requests.
type endpointCountCredentials int

func (c endpointCountCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{endpointCountHeader: strconv.Itoa(int(c))}, nil
}

func (endpointCountCredentials) RequireTransportSecurity() bool { return false }

// GetEndpointCount returns the number of endpoints of the client that has sent the gRPC request of ctx, or 0.
func GetEndpointCount(ctx context.Context) (count int) {
	for _, value := range grpcmetadata.ValueFromIncomingContext(ctx, endpointCountHeader) {
		count, _ = strconv.Atoi(value) // An invalid value states nothing.
	}
	return count
}
