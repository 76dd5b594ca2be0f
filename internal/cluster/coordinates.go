package cluster

import (
	"math"
	"time"
)

const (
	earthRadiusKilometers = 6371
	baseRoundTrip         = 2 * time.Millisecond
	roundTripPerKilometer = 13 * time.Microsecond
)

// Coordinates is the position of a region in degrees.
type Coordinates struct {
	Latitude  float64 `json:"latitude"`
	Longitude float64 `json:"longitude"`
}

// ComputeDistance returns the great-circle distance between from and to in kilometers.
func ComputeDistance(from, to Coordinates) float64 {
	const radiansPerDegree = math.Pi / 180
	latitudeSine := math.Sin((to.Latitude - from.Latitude) * radiansPerDegree / 2)
	longitudeSine := math.Sin((to.Longitude - from.Longitude) * radiansPerDegree / 2)
	haversine := latitudeSine*latitudeSine + longitudeSine*longitudeSine*
		math.Cos(from.Latitude*radiansPerDegree)*math.Cos(to.Latitude*radiansPerDegree)
	return 2 * earthRadiusKilometers * math.Asin(math.Sqrt(min(haversine, 1)))
}

// EstimateRoundTrip returns the round-trip time between two different regions.
func EstimateRoundTrip(from, to Coordinates) time.Duration {
	return baseRoundTrip + time.Duration(ComputeDistance(from, to)*float64(roundTripPerKilometer))
}
