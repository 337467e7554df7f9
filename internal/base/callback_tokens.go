package base

import (
	"encoding/base32"
	"strings"
)

// A callback token is the name of its instance, a dot, and a secret of 160 random bits. It needs no escaping in a URL.

// CallbackSecret is the random part of a token.
type CallbackSecret [20]byte

var secretEncoding = base32.NewEncoding("abcdefghijklmnopqrstuvwxyz234567")

// ErrUnknownCallback answers any token that is not stored, and does not quote it.
var ErrUnknownCallback = Errorf(CodeUnknownCallback,
	"this service has not issued the token for this callback, or its run ended longer ago than IdempotencyKeyRetention")

// FormatCallbackToken returns a token of instance.
func FormatCallbackToken(instance string, secret CallbackSecret) string {
	return instance + "." + secretEncoding.EncodeToString(secret[:])
}

// ParseCallbackToken returns the instance of token, or false if token does not have the form of one.
func ParseCallbackToken(token string) (instance string, isValid bool) {
	index := strings.LastIndexByte(token, '.')
	if index <= 0 || index > MaxNameBytes || len(token)-index-1 != secretEncoding.EncodedLen(len(CallbackSecret{})) {
		return "", false
	}
	return token[:index], true
}
