package directory

const MaxForwardedRequests = maxForwardedRequests
