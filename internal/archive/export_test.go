package archive

// OpenObject lets a test search the content of an object.
var OpenObject = openObject
